// Makes the long lists of viewer records compress well, so that an overloaded machine's file stays small.
#pragma once

#include "testbed/check/records.h"

namespace braidcast {

// Moves the lists' numbers into one column per field, as varints of their differences, and leaves zeros in `viewers`.
std::vector<std::string> extract_columns(std::vector<ViewerRecord>& viewers);
// The inverse. Throws UserError if `columns` do not match.
void restore_columns(const std::vector<std::string>& columns, std::vector<ViewerRecord>& viewers);

}  // namespace braidcast
