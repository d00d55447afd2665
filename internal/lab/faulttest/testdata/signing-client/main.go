// Command signing-client pays 1 USD in a client-signed batch, and prints the terminal status. The upgrade test builds it
// with the Go client of the previous release.
//
// Usage: signing-client URL TOKEN PAYMENT_KEY_FILE ID
package main

import (
	"context"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log"
	"os"

	"github.com/lindqvist-cooperative/ledger/client"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	node := requireValue(client.New(client.Config{Node: client.Endpoint{URL: os.Args[1], Token: os.Args[2]}}))
	block, _ := pem.Decode(requireValue(os.ReadFile(os.Args[3])))
	key, network := requireValue(x509.ParsePKCS8PrivateKey(block.Bytes)), requireValue(node.GetNetwork(ctx))
	signer := requireValue(client.NewSigner(network, network.Member, key.(crypto.Signer)))
	batches := requireValue(signer.SignTransfers(client.TransferRequest{
		ID: os.Args[4], DebitAccount: "usd", Creditor: "member-000", CreditAccount: "usd", Amount: "1", Currency: "USD", Memo: "Invoice 17",
	}))
	result := requireValue(node.SubmitBatch(ctx, batches[0], client.Options{Wait: true}))[0]
	if result.Error != nil {
		log.Fatal(result.Error)
	}
	fmt.Print(result.Operation.Status)
}
