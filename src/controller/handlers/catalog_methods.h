#pragma once

#include "api/catalog.pb.h"

namespace handoff::controller {

struct LeadershipTerm;

// Takes time proportional to the number of groups.
v1::CatalogStatus describe_catalog(const LeadershipTerm& term);

}  // namespace handoff::controller
