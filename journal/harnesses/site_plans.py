#!/usr/bin/env python3
"""Scores plans for gateways (../gateway-placement.md). Usage: site_plans.py SITE_REACH_FILE..."""
import sys
from functools import partial

import numpy as np


class Region:
    """One output file of site_reach.cpp."""

    def __init__(self, path):
        with open(path, "rb") as file:
            village_count, zone_count = np.fromfile(file, "i4", 2)
            self.workers, self.areas, zones = np.fromfile(file, "i4", 3 * village_count).reshape(3, -1)
            self.costs, self.trips = np.fromfile(file, "f4", 2 * zone_count**2).reshape(2, zone_count, -1)
            self.scores = np.fromfile(file, "u1").reshape(village_count, -1)
        self.populations = np.bincount(zones, self.workers)
        self.candidates = self.find_largest_villages(zones)

    def find_largest_villages(self, groups):
        return np.array([np.where(groups == group, self.workers, -1).argmax() for group in np.unique(groups)])

    def score_plan(self, villages):
        return self.scores[list(villages)].max(0).mean() / 2.55


def plan_by_size(region, count):
    towns = set(region.find_largest_villages(region.areas))
    return sorted(range(len(region.workers)), key=lambda v: (v not in towns, -region.workers[v]))[:count]


def plan_by_score(region, count):
    villages = []
    for _ in range(count):
        reached = region.scores[villages].max(0, initial=0)
        villages.append(np.maximum(region.scores, reached).sum(1, dtype="u4").argmax())
    return villages


def plan_by_median(region, count, exponent=0.5, trip_weight=0, halving_cost=0, swap_pass_count=0):
    weights = region.populations * ((region.costs > 0) & (region.costs < 1e4))
    mean_cost = (region.costs * weights).sum() / weights.sum()
    gains = np.exp2(-region.costs / halving_cost) if halving_cost else np.maximum(0, mean_cost - region.costs)
    factors = (region.workers[region.candidates] + trip_weight * region.trips.sum(1)) ** exponent
    zones = []
    for step in range((1 + swap_pass_count) * count):
        zones = zones[step >= count:]
        savings = np.maximum(0, gains - gains[zones].max(0, initial=0)) @ region.populations * factors
        savings[zones] = -1
        zones.append(savings.argmax())
    return region.candidates[zones]


PLANNERS = {
    "largest": plan_by_size,
    "workers and trips": partial(plan_by_median, trip_weight=1),
    "no weight": partial(plan_by_median, exponent=0),
    "workers": plan_by_median,
    "workers, swaps": partial(plan_by_median, swap_pass_count=2),
    "linear weight, swaps": partial(plan_by_median, exponent=1, swap_pass_count=2),
    "halving gain, swaps": partial(plan_by_median, halving_cost=8, swap_pass_count=2),
    "greedy on the score": plan_by_score,
}

if __name__ == "__main__":
    regions = [Region(path) for path in sys.argv[1:]]
    for name, planner in PLANNERS.items():
        means = [np.mean([r.score_plan(planner(r, count)) for r in regions]) for count in (10, 20, 40)]
        print(f"{name:22}", *(f"{mean:.1f}" for mean in means))
