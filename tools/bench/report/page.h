#pragma once

#include "client/json_format.h"
#include "report/page.h"

namespace handoff::bench {

// Returns the HTML report of a result document.
report::Page make_page(const client::Json& result);

}  // namespace handoff::bench
