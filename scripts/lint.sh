#!/usr/bin/env bash
# Runs every static check, also after one has failed. Requires build/compile_commands.json and the generated sources.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

status=0
# check_files XARGS_ARGUMENT... runs a command on the NUL-separated paths of standard input.
check_files() { xargs --null --no-run-if-empty "$@" || status=1; }
list_files() { git ls-files -z --cached --others --exclude-standard -- "$@"; }

check_files clang-format --dry-run --Werror < <(list_files '*.c' '*.cpp' '*.h')
check_files shellcheck < <(list_files '*.sh' .ci/run packaging/prerm)
check_files /usr/bin/python3 -m flake8 < <(list_files '*.py')
check_files /usr/bin/python3 -m mypy --strict < <(list_files '*.py' ':!tests/')
npm ci --prefer-offline --ignore-scripts --no-audit --no-fund --loglevel=error || status=1
check_files node_modules/.bin/eslint < <(list_files '*.js' '*.mjs' '*.html')
for project in . issuers/node; do node_modules/.bin/tsc --project "$project" || status=1; done
node scripts/check_browser_support.js || status=1
check_files scripts/run_clang_tidy.py < <(list_files '*.cpp')
exit "$status"
