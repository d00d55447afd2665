package governance

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxListedMemberCount keeps an error to a few lines.
const maxListedMemberCount = 10

// Availability reports whether the node of a member of the current configuration is reachable and
// implements protocolVersion.
type Availability func(member protocol.MemberIndex, protocolVersion uint32) bool

// duty is a task that stops when too few of its members are available.
type duty struct {
	name, purpose    string
	includesMember   func(*protocol.Member) bool
	getRequiredCount func(memberCount int) int
	// spareCount is how many more must be available, so that one failure is tolerated.
	spareCount int
	// minUpgradedPercent is how many must advertise a protocol version before a node accepts a vote for it.
	minUpgradedPercent int
	// needsNode is false if a member can perform the duty through another member's node.
	needsNode bool
}

var signerDuty = duty{"signers", "a checkpoint", isSigner, computeSupermajority, 1, 90, true}

var duties = []duty{
	signerDuty,
	{"producers", "a block", isProducer, func(int) int { return 1 }, 1, 90, true},
	// A member can vote without its node, so an outage needs no spare.
	{"active members", "a proposal", isActive, computeSupermajority, 0, 0, false},
}

func isActive(member *protocol.Member) bool { return member.State == protocol.MemberActive }

func isSigner(member *protocol.Member) bool { return member.IsSigner }

func isProducer(member *protocol.Member) bool { return member.IsProducer }

func listMembers(configuration *protocol.Configuration, isIncluded func(*protocol.Member) bool) (members []protocol.MemberIndex) {
	for index := range configuration.Members {
		if isIncluded(configuration.Members[index]) {
			members = append(members, protocol.MemberIndex(index))
		}
	}
	return members
}

// CheckAvailability is the guard that refuses next if, with the nodes that are available now, it would
// stop blocks, checkpoints or votes, or leave no tolerance for a failure where current has one.
func CheckAvailability(current, next *protocol.Configuration, isAvailable Availability) error {
	isAvailableNow := func(member protocol.MemberIndex) bool { return isAvailable(member, current.ProtocolVersion) }
	isAvailableNext := func(member protocol.MemberIndex) bool {
		return int(member) < len(current.Members) && isAvailable(member, next.ProtocolVersion)
	}
	// A node whose keys or address a vote replaces may not have them yet, so it counts only as a spare.
	isUnaffected := func(member protocol.MemberIndex) bool {
		return isAvailableNext(member) && hasSameNode(current.Members[member], next.Members[member])
	}
	var errs []error
	for _, d := range duties {
		currentSpareCount := d.countAvailable(current, isAvailableNow).getSpareCount()
		if !d.needsNode && admitsSuccessor(current, next) {
			currentSpareCount = min(currentSpareCount, 0) - 1 // The candidate votes, although it cannot connect yet.
		}
		err := d.checkSpares(next, isAvailableNext, min(currentSpareCount, d.spareCount))
		if err == nil {
			err = d.checkSpares(next, isUnaffected, min(currentSpareCount, 0))
		}
		if err == nil && next.ProtocolVersion != current.ProtocolVersion {
			err = d.checkUpgrades(next, isAvailableNext)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// admitsSuccessor reports whether next admits one member to a cooperative that is too small to remove a lost one first.
func admitsSuccessor(current, next *protocol.Configuration) bool {
	return len(listMembers(current, isActive)) == protocol.MinSignerCount && len(next.Members) == len(current.Members)+1 && isActive(next.Members[len(current.Members)])
}

// CheckQuorum refuses a change of the signers or of their nodes that leaves no quorum of unaffected available
// signers, whether or not current has one.
func CheckQuorum(current, next *protocol.Configuration, isAvailable Availability) error {
	keepsNode := func(member protocol.MemberIndex) bool {
		return int(member) < len(current.Members) && hasSameNode(current.Members[member], next.Members[member])
	}
	if signers := listMembers(next, isSigner); slices.Equal(listMembers(current, isSigner), signers) &&
		!slices.ContainsFunc(signers, func(signer protocol.MemberIndex) bool { return !keepsNode(signer) }) {
		return nil
	}
	return signerDuty.checkSpares(next, func(member protocol.MemberIndex) bool {
		return keepsNode(member) && isAvailable(member, next.ProtocolVersion)
	}, 0)
}

// CheckRemovals refuses next if it removes a signer of recent, a current or recently ended epoch, and leaves at most a third of them.
// No node connects to a removed member, and only that epoch's signers are sure to have the memos that the archive has not copied yet.
func CheckRemovals(recent, current, next *protocol.Configuration) error {
	signers := listMembers(recent, isSigner)
	countRemaining := func(configuration *protocol.Configuration) int {
		return len(slices.DeleteFunc(slices.Clone(signers), func(signer protocol.MemberIndex) bool {
			return configuration.Members[signer].State == protocol.MemberRemoved
		}))
	}
	remainingCount := countRemaining(next)
	if !recent.IsVersion4() || 3*remainingCount > len(signers) || remainingCount == countRemaining(current) {
		return nil
	}
	return fmt.Errorf("%d of the %d signers of epoch %d would remain members, expected more than a third, because the archive copies the newest memos from them; "+
		"take their roles or suspend them first, and remove them one merge depth later", remainingCount, len(signers), recent.Number)
}

func hasSameNode(a, b *protocol.Member) bool {
	return a.Address == b.Address && a.Keys.Identity == b.Keys.Identity && a.Keys.Consensus == b.Keys.Consensus
}

// dutyTally counts the available members of a duty.
type dutyTally struct {
	Tally
	unavailableNames []string
}

func (t dutyTally) getSpareCount() int { return t.Count - t.RequiredCount }

func (t dutyTally) getMemberCount() int { return t.Count + len(t.unavailableNames) }

func (t dutyTally) formatUnavailableNames() string {
	return strings.Join(t.unavailableNames[:min(len(t.unavailableNames), maxListedMemberCount)], ", ")
}

func (d duty) countAvailable(configuration *protocol.Configuration, isAvailable func(protocol.MemberIndex) bool) (tally dutyTally) {
	members := listMembers(configuration, d.includesMember)
	for _, member := range members {
		if !isAvailable(member) {
			tally.unavailableNames = append(tally.unavailableNames, configuration.Members[member].Name)
		}
	}
	tally.Tally = Tally{len(members) - len(tally.unavailableNames), d.getRequiredCount(len(members))}
	return tally
}

func (d duty) checkSpares(next *protocol.Configuration, isAvailable func(protocol.MemberIndex) bool, minSpareCount int) error {
	tally := d.countAvailable(next, isAvailable)
	if tally.getSpareCount() >= minSpareCount {
		return nil
	}
	consequence := ""
	if tally.IsReached() {
		consequence = ", so one failure would stop the ledger"
	}
	return fmt.Errorf("%d of %d %s would be available and %s needs %d%s; these are among the unreachable, not voting, new, rekeyed or not upgraded: %s",
		tally.Count, tally.getMemberCount(), d.name, d.purpose, tally.RequiredCount, consequence, tally.formatUnavailableNames())
}

func (d duty) checkUpgrades(next *protocol.Configuration, isAvailable func(protocol.MemberIndex) bool) error {
	tally := d.countAvailable(next, isAvailable)
	if 100*tally.Count >= d.minUpgradedPercent*tally.getMemberCount() {
		return nil
	}
	return fmt.Errorf("%d of %d %s advertise protocol version %d, expected at least %d%%; these are among the unreachable or not upgraded: %s",
		tally.Count, tally.getMemberCount(), d.name, next.ProtocolVersion, d.minUpgradedPercent, tally.formatUnavailableNames())
}
