// Package pacedsocket lets the input of many TCP connections share one wakeup of the process. Go's poller wakes a
// thread for every segment, which costs more than a small request does (journal/decisions/api/request-pacing.md).
// Pacing needs epoll, so on other systems the connections are plain.
package pacedsocket
