#include "fetch/policy.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>
#include <string>
#include <vector>

#include "common/error.h"

namespace braidcast {
namespace {

template <typename Value>
Value find_choice(const std::map<std::string, Value>& choices, const std::string& name, std::string_view parameter) {
  if (const auto choice = choices.find(name); choice != choices.end()) return choice->second;
  std::vector<std::string> names;
  names.reserve(choices.size());
  for (const auto& choice : choices) names.push_back(choice.first);
  throw UserError("{} is \"{}\"; expected one of: {}", parameter, name, fmt::join(names, ", "));
}

// The plain receiver-driven algorithm, with none of the remedies.
constexpr FetchPolicy kTfrcPolicy{.rate_control = FetchPolicy::RateControl::kTfrc,
                                  .early_fetch = false,
                                  .whole_skips = false,
                                  .grants = false,
                                  .hysteresis = false,
                                  .pooled_loss = false,
                                  .repair_elsewhere = false,
                                  .request_copies = false,
                                  .repair_copies = false,
                                  .link_pacing = false,
                                  .sender_windows = false,
                                  .fast_failover = false};

void apply_switch(FetchPolicy& policy, const std::string& name, const std::string& value) {
  using enum FetchPolicy::RateControl;
  const auto flag = find_choice<bool FetchPolicy::*>({{"rate_control", nullptr},
                                                      {"early_fetch", &FetchPolicy::early_fetch},
                                                      {"whole_skips", &FetchPolicy::whole_skips},
                                                      {"grants", &FetchPolicy::grants},
                                                      {"hysteresis", &FetchPolicy::hysteresis},
                                                      {"pooled_loss", &FetchPolicy::pooled_loss},
                                                      {"repair_elsewhere", &FetchPolicy::repair_elsewhere},
                                                      {"request_copies", &FetchPolicy::request_copies},
                                                      {"repair_copies", &FetchPolicy::repair_copies},
                                                      {"link_pacing", &FetchPolicy::link_pacing},
                                                      {"sender_windows", &FetchPolicy::sender_windows},
                                                      {"fast_failover", &FetchPolicy::fast_failover}},
                                                     name, "a policy switch");
  if (flag != nullptr) {
    std::map<std::string, bool> values{{"on", true}, {"off", false}};
    if (flag == &FetchPolicy::early_fetch) values["auto"] = true;  // Stored configurations may have it.
    policy.*flag = find_choice(values, value, name);
  } else {
    policy.rate_control = find_choice<FetchPolicy::RateControl>(
        {{"tfrc", kTfrc}, {"excess_loss", kExcessLoss}, {"flow_count", kFlowCount}}, value, name);
  }
}

}  // namespace

FetchPolicy parse_fetch_policy(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ',');
  auto policy = find_choice<FetchPolicy>({{"default", {}}, {"tfrc", kTfrcPolicy}}, words.front(), "the policy");
  for (std::size_t index = 1; index < words.size(); ++index) {
    const std::pair<std::string, std::string> assignment = absl::StrSplit(words[index], absl::MaxSplits('=', 1));
    apply_switch(policy, assignment.first, assignment.second);
  }
  return policy;
}

}  // namespace braidcast
