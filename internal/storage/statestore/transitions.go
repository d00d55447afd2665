package statestore

import (
	"encoding/json"
	"math"
	"reflect"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// configurationDelta is a configuration without the members that equal those of the previous one.
type configurationDelta struct {
	protocol.Configuration
	// MemberIndexes has the index of each element of Members. It is absent if those are all members.
	MemberIndexes *[]int `json:"member_indexes,omitempty"`
}

// AppendTransitions appends consecutive transitions, in a size that depends on their changes and not on the member count.
func AppendTransitions(buffer []byte, transitions []Transition) []byte {
	var previous *protocol.Configuration
	return codec.AppendList(buffer, transitions, func(transition Transition, buffer []byte) []byte {
		delta := configurationDelta{Configuration: *transition.Configuration}
		if previous != nil {
			indexes := []int{}
			delta.Members, delta.MemberIndexes = protocol.MemberList{}, &indexes
			for index := range transition.Configuration.Members {
				if member := transition.Configuration.Members[index]; index >= len(previous.Members) || !reflect.DeepEqual(member, previous.Members[index]) {
					delta.Members, indexes = append(delta.Members, member), append(indexes, index)
				}
			}
		}
		previous = transition.Configuration
		encoded, err := json.Marshal(delta)
		if err != nil {
			panic(err) // The configuration types contain nothing that JSON cannot encode.
		}
		return codec.AppendBytes(transition.Certificate.AppendTo(buffer), encoded)
	})
}

// ReadTransitions decodes the result of AppendTransitions, or a list of whole configurations from before disk format 3.
func ReadTransitions(reader *codec.Reader) []Transition {
	var previousMembers protocol.MemberList
	return codec.ReadList(reader, "transition count", math.MaxInt, func(reader *codec.Reader) Transition {
		certificate, delta := protocol.ReadCertificate(reader), &configurationDelta{}
		if err := protocol.DecodeJSON(reader.ReadBytes("configuration size", math.MaxInt), delta); err != nil {
			reader.Fail("configuration: %w", err)
		} else if delta.MemberIndexes != nil {
			delta.Members = applyMemberChanges(reader, previousMembers, delta)
		}
		previousMembers = delta.Members
		return Transition{certificate, &delta.Configuration}
	})
}

func applyMemberChanges(reader *codec.Reader, previous protocol.MemberList, delta *configurationDelta) protocol.MemberList {
	members := append(make(protocol.MemberList, 0, len(previous)+len(delta.Members)), previous...)
	for changeIndex, index := range *delta.MemberIndexes {
		switch {
		case changeIndex >= len(delta.Members) || index < 0 || index > len(members):
			reader.Fail("change %d of %d has member index %d, expected 0 to %d", changeIndex, len(delta.Members), index, len(members))
		case index == len(members):
			members = append(members, delta.Members[changeIndex])
		default:
			members[index] = delta.Members[changeIndex]
		}
	}
	return members[:len(members):len(members)]
}
