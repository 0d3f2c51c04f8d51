"""A page that plays nothing names the cause."""
import shutil

from browser_site import SiteHandler
from players import start_server_viewer
from processes import allocate_address, run_braidcast, wait_until
from tokens import issue_token, revoke_tokens


def wait_for_message(browser, label, text):
    def has_message():
        return browser.read_texts("#state") == [label] and text in browser.read_texts("#message")[0]

    wait_until(has_message, f"the state {label!r} with {text!r}")


def open_link(deployment, site, browser):
    browser.get(f"{site.url}#{deployment.token_path.read_text().strip()}")


def test_page_blames_the_connection_only_if_its_web_server_is_silent_too(deployment, site, publisher, browser):
    site.write_config(deployment.get_seeder_addresses())
    open_link(deployment, site, browser)
    browser.wait_for_state("Live")
    for server in publisher, *deployment.seeders:
        server.kill()
    wait_for_message(browser, "No connection", "This site answers, but the servers of the stream do not")
    site.error_statuses["/braidcast.json"] = [0] * 1000
    wait_for_message(browser, "No connection", "Check your internet connection")

    site.error_statuses.clear()
    shutil.rmtree(deployment.directory / "keys")
    run_braidcast("keygen", deployment.directory / "keys", check=True)
    site.write_config(deployment.get_seeder_addresses())
    wait_for_message(browser, "No access", "replaced all links")
    for seeder in list(deployment.seeders):
        deployment.start_seeder(address=seeder.address)
    browser.refresh()
    wait_for_message(browser, "No access", "not valid for the current keys")


def test_page_reads_corrected_settings_without_a_reload(deployment, site, publisher, browser):
    site.write_config(allocate_address())
    open_link(deployment, site, browser)
    browser.wait_for_state("No connection")
    site.write_config(deployment.get_seeder_addresses())
    browser.wait_for_state("Live")


def test_page_names_each_missing_source_of_a_content_security_policy(deployment, site, publisher, browser, monkeypatch):
    sources = {"script-src": "'wasm-unsafe-eval'", "connect-src": "https://*:*", "media-src": "blob:"}
    end_headers = SiteHandler.end_headers

    def add_policy(handler):
        directives = (f"{name} 'self' {source * (name != incomplete_name)}" for name, source in sources.items())
        handler.send_header("Content-Security-Policy", "; ".join(["default-src 'self'", *directives]))
        handler.send_header("Cache-Control", "no-store")
        end_headers(handler)

    monkeypatch.setattr(SiteHandler, "end_headers", add_policy)
    site.write_config(deployment.get_seeder_addresses())
    for incomplete_name in *sources, None:
        browser.get("about:blank")
        open_link(deployment, site, browser)
        wait_for_message(browser, "Blocked" if incomplete_name else "Live", incomplete_name or "")


def test_local_page_keeps_the_error_of_a_viewer_until_another_runs(deployment, publisher, browser):
    address, token_path = allocate_address(), issue_token(deployment, "fan")
    viewer = start_server_viewer(deployment, "--http", address, "--token-file", token_path)
    browser.get(f"http://{address}/")
    browser.wait_for_state("Live")
    assert revoke_tokens(deployment, deployment.get_seeder_addresses(), "--token-file", token_path).returncode == 0
    assert viewer.wait(30) == 1
    wait_for_message(browser, "No access", "the token was revoked")

    viewer = start_server_viewer(deployment, "--http", address)
    browser.wait_for_state("Live")
    for seeder in deployment.seeders:
        seeder.kill()
    wait_for_message(browser, "No connection", "The servers or the network may be down")
    viewer.kill()
    wait_for_message(browser, "Disconnected", "is not running")
