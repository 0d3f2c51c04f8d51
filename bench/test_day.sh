#!/usr/bin/env bash
# Runs scenarios/test_day_takeover.toml on any number of machines, with the same share for each. See docs/test-day.md.
set -euo pipefail

readonly usage='usage: test_day.sh bundle EXECUTABLE DIRECTORY
       test_day.sh scenario MACHINE_COUNT
       test_day.sh start-time MACHINE_COUNT
       test_day.sh run HOST,HOST,... HOST_INDEX START_TIME_MS OUTPUT_DIRECTORY [LAB_OPTION...]'
readonly publisher_machine_count=2 full_machine_count=1000
# The seeders register and all machines reach each other in this time.
readonly warm_up_s=20
readonly max_log_bytes=2000
script_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

exit_with_error() {
  echo "test_day.sh: $1" >&2
  exit 2
}

check_machine_count() {
  if ! [[ $1 =~ ^[1-9][0-9]{0,5}$ ]] || (($1 <= publisher_machine_count)); then
    exit_with_error "MACHINE_COUNT is $1; expected an integer above $publisher_machine_count, the publishers' machines"
  fi
}

# Writes all that a machine with the same C library needs.
write_bundle() {
  local executable=$1 directory=$2
  mkdir -p "$directory/lib"
  strip -o "$directory/braidcast" "$executable"
  ldd "$executable" | awk '$3 ~ /^\// && $1 !~ /^lib(c|m|dl|rt|pthread|resolv)\.so/ {print $3}' |
    xargs -r cp -L -t "$directory/lib"
  cp "${BASH_SOURCE[0]}" "$script_directory"/{measure_test_day.py,udp_load.py,../scenarios/test_day_takeover.toml} \
    "$directory"
}

print_scenario() {
  local machine_count=$1 path=$script_directory/test_day_takeover.toml
  check_machine_count "$machine_count"
  [[ -f $path ]] || path=$script_directory/../scenarios/test_day_takeover.toml
  # A killed seeder is down for 20 s, so a pool of under 300 loses one less often, and at most about 7% of its capacity.
  awk -v machines=$((machine_count - publisher_machine_count)) -v full=$((full_machine_count - publisher_machine_count)) '
    $1 == "count" { $3 = int($3 / 1000) * int(1000 * machines / full); if (!seeder_count) seeder_count = $3 }
    $1 == "repeat_every_s" && seeder_count < 300 { $3 = int(300 / seeder_count + 0.5) }
    { print }' "$path"
}

# A command has taken up to 85 s to reach 1,000 machines.
print_start_time() {
  check_machine_count "$1"
  echo $((($(date +%s) + 15 + 85 * $1 / full_machine_count + warm_up_s) * 1000))
}

run_share() {
  local hosts=$1 host_index=$2 start_time_ms=$3 output_directory=$4 commas=${1//[^,]/} status=0
  shift 4
  local executable=$script_directory/braidcast
  [[ -f $executable ]] || executable=$script_directory/../build/braidcast
  work_directory=$(mktemp -d)
  trap 'rm -r "$work_directory"' EXIT
  print_scenario $((${#commas} + 1)) >"$work_directory/test_day_takeover.toml"
  mkdir -p "$output_directory"
  LD_LIBRARY_PATH=$script_directory/lib "$executable" lab "$work_directory/test_day_takeover.toml" --hosts "$hosts" \
    --host-index "$host_index" --start-time-ms "$start_time_ms" --dedicated-publisher \
    --output-directory "$output_directory" "$@" 2>"$work_directory/log" || status=$?
  # The first line tells how long before the start this machine was ready.
  { head -n 1 && tail -c $max_log_bytes; } <"$work_directory/log" >"$output_directory/host-$host_index.log"
  ((status == 0)) || tail -n 3 "$work_directory/log" >&2
  return $status
}

case "${1:-}:$#" in
  bundle:3) write_bundle "$2" "$3" ;;
  scenario:2) print_scenario "$2" ;;
  start-time:2) print_start_time "$2" ;;
  run:[5-9] | run:??) run_share "${@:2}" ;;
  *) exit_with_error "$usage" ;;
esac
