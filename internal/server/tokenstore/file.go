package tokenstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

// writeRetryDelay separates the repeats of a failed write.
const writeRetryDelay = time.Second

// stateFile is one checksummed JSON value that is replaced atomically. Concurrent changes share a write.
type stateFile struct {
	config  *Config
	name    string
	capture func() any
	// lossConsequence completes the recovery step for a corrupt file.
	lossConsequence string
	// version counts the changes of the value that capture returns.
	version atomic.Uint64

	writeMutex   sync.Mutex
	savedVersion atomic.Uint64
	writes       writemonitor.Monitor
	isRetrying   atomic.Bool
}

func (f *stateFile) getPath() string { return f.config.FS.PathJoin(f.config.Directory, f.name) }

// readValue leaves value unchanged if the file is absent.
func (f *stateFile) readValue(value any) error {
	payload, err := durablefile.DecodeFile(f.config.FS, f.getPath(), (*codec.Reader).ReadRemainder)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if errors.Is(err, durablefile.ErrCorrupt) {
		// The node repairs a wrapped ErrCorrupt by replacing ledger data, which cannot restore this file.
		return fmt.Errorf("%s; move %q out of %s and start the node again; %s", err.Error(), f.name, f.config.Directory, f.lossConsequence)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(payload, value)
}

// syncChanges makes every earlier change durable, or fails once a write is blocked. The caller must not hold Store.mutex.
func (f *stateFile) syncChanges() error {
	if fault := f.writes.GetFault(); errors.Is(fault, writemonitor.ErrBlocked) { // That write holds writeMutex.
		return fault
	}
	requiredVersion := f.version.Load()
	if f.savedVersion.Load() >= requiredVersion {
		return nil
	}
	blockedSignal, result := f.writes.GetBlockedSignal(), make(chan error, 1)
	go func() { result <- f.writeVersion(requiredVersion) }()
	select {
	case err := <-result:
		return err
	case <-blockedSignal:
		return fmt.Errorf("write %s: %w", f.getPath(), writemonitor.ErrBlocked)
	}
}

func (f *stateFile) writeVersion(requiredVersion uint64) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if f.savedVersion.Load() >= requiredVersion {
		return nil
	}
	return f.writes.RunWrite(f.getPath(), f.writeValueLocked)
}

func (f *stateFile) writeValueLocked() error {
	version := f.version.Load()
	var err error
	if f.savedVersion.Load() == 0 {
		err = durablefile.CreateDirectory(f.config.FS, f.config.Directory)
	}
	if err == nil {
		err = durablefile.Replace(f.config.FS, f.getPath(), func(file vfs.File) error {
			payload, err := json.Marshal(f.capture()) // The value can name the temporary file.
			if err != nil {
				return err
			}
			return durablefile.WriteFrame(file, payload)
		})
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", f.getPath(), err)
	}
	f.savedVersion.Store(version)
	return nil
}

// checkWrites repeats a failed write in the background, because a node that reports the fault gets no request that would.
func (f *stateFile) checkWrites() error {
	fault := f.writes.GetFault()
	if fault != nil && f.isRetrying.CompareAndSwap(false, true) {
		go func() {
			if f.syncChanges() != nil {
				time.Sleep(writeRetryDelay)
			}
			f.isRetrying.Store(false)
		}()
	}
	return fault
}

// CheckWrites fails while the latest write of a file has failed or is blocked. Without a named token, no payment needs a write.
func (s *Store) CheckWrites() error {
	if len(*s.tokensByHash.Load()) == 0 {
		return nil
	}
	return cmp.Or(s.stateFile.checkWrites(), s.usageFile.checkWrites(), s.expiriesFile.checkWrites())
}
