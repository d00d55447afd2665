package api

import (
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// memberDirectory indexes the members of epoch by name, BIC and clearing ID.
type memberDirectory struct {
	epoch             *protocol.Epoch
	findMember        paymentfile.MemberFinder
	findFormerMembers paymentfile.FormerMemberFinder
}

func (s *queryService) getMemberDirectory() *memberDirectory {
	epoch, directory := s.Network.GetCurrentEpoch(), s.directory.Load()
	if directory == nil || directory.epoch != epoch {
		var members []client.Member
		for index, member := range epoch.Members {
			members = append(members, describeMember(index, member))
		}
		directory = &memberDirectory{epoch, paymentfile.NewMemberFinder(members), paymentfile.NewFormerMemberFinder(members)}
		s.directory.Store(directory)
	}
	return directory
}

// resolveIdentifier returns the name of the one member that has identifier, or identifier if none has.
func (s *queryService) resolveIdentifier(field, identifier string) (string, error) {
	member, err := s.getMemberDirectory().findMember(field, identifier)
	if err != nil {
		return "", withReason("RC01", newFieldProblem(http.StatusUnprocessableEntity, field, "%v", err))
	} else if member == nil {
		return identifier, nil
	}
	return member.Name, nil
}

// resolveName is resolveIdentifier, except that a name always means its member. Only a creditor needs the stricter rule.
func (s *queryService) resolveName(field, identifier string) (string, error) {
	if _, isName := s.Network.GetCurrentEpoch().FindMember(identifier); isName {
		return identifier, nil
	}
	return s.resolveIdentifier(field, identifier)
}

// findMember takes a name, BIC or clearing ID. It returns 404 for an unknown one, unless the node may not know the member yet.
func (s *queryService) findMember(field, identifier string) (protocol.MemberIndex, error) {
	isCurrent, syncErr := s.checkSynced()
	name, err := s.resolveName(field, identifier)
	if member, isMember := s.Network.GetCurrentEpoch().FindMember(name); isMember || err != nil {
		return member, err
	}
	if syncErr != nil {
		return 0, syncErr
	}
	problem := newProblem(http.StatusNotFound, client.CodeNotFound, "%s: %.70q is not a member", field, name)
	problem.Field, problem.Checkpoint = field, new(s.describeCheckpoint(s.Store.GetHead(), isCurrent))
	return 0, problem
}
