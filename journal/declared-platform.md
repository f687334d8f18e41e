# A declared platform replaces the clock heuristics
