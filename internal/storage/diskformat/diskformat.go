// Package diskformat binds a data directory to one ledger and member, and migrates it to the build's format.
package diskformat

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// IdentityFileName is the entry of a data directory that states its format version, ledger and member.
const IdentityFileName = "identity"

const firstVersion = 1

// Migration converts a directory to the next format. The switch is the replacement of the identity file,
// between the two steps. Either step may be repeated after a crash, and must have no effect on a directory
// that lacks the files of the older format.
type Migration struct {
	// Prepare durably adds the files of the newer format. The older format stays usable.
	Prepare func() error
	// CleanUp atomically removes the files that only the older format uses.
	CleanUp func() error
}

// NewAdditiveMigration returns the migration to a format that only adds files and records. It converts nothing, and makes
// a release that would ignore or misread those refuse the directory.
func NewAdditiveMigration() Migration {
	doNothing := func() error { return nil }
	return Migration{Prepare: doNothing, CleanUp: doNothing}
}

// Directory is a data directory with the identity that it must have.
type Directory struct {
	FS          vfs.FS
	Path        string
	GenesisHash protocol.Hash
	Member      string
	// Migrations lead from format 1 to the build's, one version each.
	Migrations []Migration
}

func (d Directory) getIdentityPath() string { return d.FS.PathJoin(d.Path, IdentityFileName) }

func (d Directory) formatIdentity(version int) string {
	return fmt.Sprintf("format_version=%d genesis_hash=%s member=%s\n", version, d.GenesisHash, d.Member)
}

// ReadVersion returns the directory's format version. It fails for another ledger or member, whose vote log
// and outbox would be unsafe to use, and for a later format. Without an identity file, any migration may be due.
func (d Directory) ReadVersion() (version int, _ error) {
	path, buildVersion := d.getIdentityPath(), firstVersion+len(d.Migrations)
	file, err := d.FS.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return firstVersion, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	actual, err := io.ReadAll(file)
	if err != nil {
		return 0, err
	}
	_, err = fmt.Sscanf(string(actual), "format_version=%d", &version)
	if err != nil || version < firstVersion || string(actual) != d.formatIdentity(version) {
		return 0, fmt.Errorf("%s has %q, but this node needs %q; check data_directory, genesis_file and member in the configuration; "+
			"only if they are right and the file is damaged, move %q out of %s and start the node again", path, actual, d.formatIdentity(buildVersion), IdentityFileName, d.Path)
	}
	if version > buildVersion {
		return 0, fmt.Errorf("%s has disk format %d, but this release reads formats up to %d: install the later release, or restore a backup from before the upgrade",
			d.Path, version, buildVersion)
	}
	return version, nil
}

// Migrate checks the identity, and brings the directory to the build's format. Nothing else may use it meanwhile.
func (d Directory) Migrate() error { return d.MigrateTo(firstVersion + len(d.Migrations)) }

// MigrateTo is Migrate, but starts no migration to a format above maxVersion.
func (d Directory) MigrateTo(maxVersion int) error {
	storedVersion, err := d.ReadVersion()
	if err != nil {
		return err
	}
	for index, migration := range d.Migrations {
		version := firstVersion + index + 1
		if version > max(storedVersion, maxVersion) {
			break
		}
		if version > storedVersion {
			err = d.switchVersion(migration, version)
		}
		if err == nil {
			err = migration.CleanUp()
		}
		if err != nil {
			return fmt.Errorf("migrate %s to disk format %d: %w", d.Path, version, err)
		}
	}
	return nil
}

func (d Directory) switchVersion(migration Migration, version int) error {
	if err := migration.Prepare(); err != nil {
		return err
	}
	return durablefile.Replace(d.FS, d.getIdentityPath(), func(file vfs.File) error {
		_, err := io.WriteString(file, d.formatIdentity(version))
		return err
	})
}
