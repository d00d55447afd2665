package outbox

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// DecodeLoggedOperations returns the attempts in one record of the log, whether or not they are still pending.
func DecodeLoggedOperations(payload []byte) (operations []*protocol.Operation, _ error) {
	items, err := decodeLogRecord(payload)
	if err != nil {
		return nil, err
	}
	for _, item := range items {
		if item.operation != nil {
			operations = append(operations, item.operation)
		}
		for _, index := range item.indexes {
			operations = append(operations, &item.batch.Operations[index])
		}
	}
	return operations, nil
}
