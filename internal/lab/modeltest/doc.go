// Package modeltest checks the payment rules of protocol version 4 under seeded schedules of requests and faults.
//
// Each node runs the real API, outbox, token store and state store on an in-memory disk and in virtual time. The test replaces
// consensus: it selects the batches of each block, and the nodes that receive it. See journal/decisions/lab/payment-model.md.
package modeltest
