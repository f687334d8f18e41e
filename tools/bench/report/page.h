#pragma once

#include "cli/client/json_format.h"
#include "cli/report/page.h"

namespace handoff::bench {

// Returns the HTML report of a result document.
report::Page make_page(const client::Json& result);

}  // namespace handoff::bench
