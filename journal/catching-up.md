# One planner for catching up
