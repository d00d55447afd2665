// Package client is the Go client of a Lindqvist node's HTTP API. It also defines the API's JSON
// types, which the node itself uses.
//
// There are two ways to pay. With [Client.SubmitTransfer] and [Client.SubmitTransfers] the member's
// own node signs. With a [Signer] the caller signs, and [Client.SubmitBatch] delivers the batch
// through any node. Either way the operation's ID makes a repeat harmless, so the client retries
// after network errors and retryable refusals.
//
// An error never means that a payment failed. Only [StatusRejected] and [StatusExpired] do.
package client
