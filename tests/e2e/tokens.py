"""Issues and revokes the tokens of a deployment."""
from processes import run_braidcast


def issue_token(deployment, name, *arguments):
    path = deployment.directory / name
    result = run_braidcast("token", "--key", get_issuer_key_path(deployment), "--output", path, *arguments)
    assert result.returncode == 0, result.stderr
    return path


def get_issuer_key_path(deployment):
    return deployment.publisher_key_path.with_name("issuer.key")


def revoke_tokens(deployment, address, *arguments, **options):
    return run_braidcast("revoke", "--key", get_issuer_key_path(deployment), "--seeders", address, *arguments,
                         **options)
