// Command released-signer signs and submits the return of 1.00 of a transfer. Its arguments are the creditor's API URL, API token
// and payment key file, and the transfer's debtor and ID.
package main

import (
	"context"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log"
	"os"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, debtor, id := context.Background(), os.Args[4], os.Args[5]
	node := requireValue(client.New(client.Config{Node: client.Endpoint{URL: os.Args[1], Token: os.Args[2]}}))
	block, _ := pem.Decode(requireValue(os.ReadFile(os.Args[3])))
	network := requireValue(node.GetNetwork(ctx))
	signer := requireValue(client.NewSigner(network, network.Member, requireValue(x509.ParsePKCS8PrivateKey(block.Bytes)).(crypto.Signer)))
	request := client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: debtor, OriginalID: id, Amount: "1.00", Reason: "FOCR"}
	batch := requireValue(signer.SignReturn(request, requireValue(node.GetOriginalProof(ctx, debtor, id))))
	result := requireValue(node.SubmitBatch(ctx, batch, client.Options{Wait: true}))[0]
	if result.Error != nil {
		log.Fatal(result.Error)
	}
	fmt.Println(result.Status)
}
