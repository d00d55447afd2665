package protocol

import (
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// MemberList is the nodes of a configuration. No element is nil. Every epoch stays in memory, so epochs share their
// unchanged elements: modify only those of a Clone.
type MemberList []*Member

// NewMemberList returns a list of copies of members.
func NewMemberList(members ...Member) MemberList {
	list, copies := make(MemberList, len(members)), make([]Member, len(members))
	for index := range copy(copies, members) {
		list[index] = &copies[index]
	}
	return list
}

// Clone returns a list of copies of the elements. They still share the arrays of memo keys.
func (l MemberList) Clone() MemberList {
	list, copies := make(MemberList, len(l)), make([]Member, len(l))
	for index, member := range l {
		copies[index], list[index] = *member, &copies[index]
	}
	return list
}

// ShareEqualMembers returns an equal list that has each unchanged element of previous, and retains no memory of l.
func (l MemberList) ShareEqualMembers(previous MemberList) MemberList {
	list := make(MemberList, len(l))
	for index, member := range l {
		if index < len(previous) && reflect.DeepEqual(member, previous[index]) {
			list[index] = previous[index]
		} else {
			list[index] = new(*member)
		}
	}
	return list
}

// UnmarshalJSONFrom decodes a null element as a zero Member, which validation refuses.
func (l *MemberList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	var members []Member
	err := json.UnmarshalDecode(decoder, &members)
	*l = NewMemberList(members...)
	return err
}
