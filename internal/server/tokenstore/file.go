package tokenstore

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// stateFile is one checksummed JSON value that is replaced atomically. Concurrent changes share a write.
type stateFile struct {
	config  *Config
	name    string
	capture func() any
	// version counts the changes of the value that capture returns.
	version atomic.Uint64

	writeMutex   sync.Mutex
	savedVersion uint64
}

func (f *stateFile) getPath() string { return f.config.FS.PathJoin(f.config.Directory, f.name) }

// readValue leaves value unchanged if the file is absent.
func (f *stateFile) readValue(value any) error {
	payload, err := durablefile.DecodeFile(f.config.FS, f.getPath(), (*codec.Reader).ReadRemainder)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		// The node repairs a wrapped ErrCorrupt by replacing ledger data, which cannot restore this file.
		return errors.New(err.Error())
	}
	return json.Unmarshal(payload, value)
}

// syncChanges makes every earlier change durable. The caller must not hold Store.mutex.
func (f *stateFile) syncChanges() error {
	requiredVersion := f.version.Load()
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if f.savedVersion >= requiredVersion {
		return nil
	}
	version := f.version.Load()
	payload, err := json.Marshal(f.capture())
	if err == nil && f.savedVersion == 0 {
		err = durablefile.CreateDirectory(f.config.FS, f.config.Directory)
	}
	if err == nil {
		err = durablefile.ReplaceFrame(f.config.FS, f.getPath(), payload)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", f.getPath(), err)
	}
	f.savedVersion = version
	return nil
}
