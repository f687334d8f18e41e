#pragma once

#include "api/catalog.pb.h"

namespace handoff::controller {

struct Term;

// Takes time proportional to the number of groups.
v1::CatalogStatus describe_catalog(const Term& term);

}  // namespace handoff::controller
