#pragma once

#include "client/routing/router.h"

namespace quorumfs::client {

// Chooses the node of a Subscription. A change of node sends the watches again, so it is rare.
class NodeSelector {
 public:
  explicit NodeSelector(Router& router) : router_(router) {}

  // Returns the node for the next request, which is `current` unless the subscription should move.
  // `current` is null between two subscriptions. Returns null if no node responds.
  NodeLink* select_link(NodeLink* current);

  // Call it after each request of a strict client for a window. Once `current` has granted none
  // twice, while another node has passed a barrier in between, that node is selected.
  Task<> record_window(NodeLink& current, bool is_granted);

 private:
  NodeLink* select_lagging_link(NodeLink* current);
  NodeLink* select_strict_link(NodeLink* current);

  Router& router_;
  MonotonicTime next_move_time_;
  NodeLink* barrier_link_ = nullptr;  // It has answered since the current node's last refusal.
  NodeLink* next_link_ = nullptr;
};

}  // namespace quorumfs::client
