package protobuf_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/bufbuild/protocompile"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

func compileMessages(t testing.TB) protoreflect.MessageDescriptors {
	compiler := protocompile.Compiler{Resolver: protocompile.WithStandardImports(&protocompile.SourceResolver{})}
	files, err := compiler.Compile(t.Context(), "../../../docs/api.proto")
	require.NoError(t, err)
	return files[0].Messages()
}

// setRandomValue sets about half of the fields below value.
func setRandomValue(random *rand.Rand, value reflect.Value) {
	switch {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(random.Int64N(1<<36)-1<<34, random.Int64N(1e9)).UTC()))
	case value.Kind() == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.Tag.Get("json") != "-" && random.IntN(2) == 0 {
				setRandomValue(random, fieldValue)
			}
		}
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		setRandomValue(random, value.Elem())
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		setRandomValue(random, value.Index(random.IntN(2)))
	case value.Kind() == reflect.String:
		value.SetString(strings.Repeat("å", random.IntN(1<<random.IntN(15))))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.CanInt():
		value.SetInt(int64(random.Uint64()) >> random.IntN(64))
	default:
		value.SetUint(random.Uint64() >> random.IntN(65))
	}
}

func TestEveryFieldSurvivesTheReferenceImplementation(t *testing.T) {
	messages, random := compileMessages(t), rand.New(rand.NewPCG(1, 2))
	for _, body := range []any{client.BulkRequest{}, client.BulkAcceptanceRequest{}, client.BulkRefusalRequest{}, client.Result{}, client.IndexedResult{}, client.EventMessage{}} {
		for range 300 {
			bodyType := reflect.TypeOf(body)
			expected, actual := reflect.New(bodyType), reflect.New(bodyType)
			setRandomValue(random, expected.Elem())
			encoded, err := protobuf.AppendMessage(nil, expected.Interface())
			require.NoError(t, err)
			reference := dynamicpb.NewMessage(messages.ByName(protoreflect.Name(bodyType.Name())))
			require.NoError(t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, reference))
			encoded, err = proto.Marshal(reference)
			require.NoError(t, err)
			require.NoError(t, protobuf.DecodeRequest(encoded, actual.Interface()))
			require.Equal(t, expected.Interface(), actual.Interface())
		}
	}
}

func TestOnlyResponsesMayHaveUnknownFields(t *testing.T) {
	encoded := []byte{0xf8, 0x7f, 1, 10, 1, 'c'}
	var message client.EventMessage
	require.ErrorIs(t, protobuf.DecodeRequest(encoded, &message), protobuf.ErrUnknownField)
	require.NoError(t, protobuf.DecodeResponse(encoded, &message))
	require.Equal(t, client.EventMessage{Cursor: "c"}, message)
}

func TestListEndsOnlyBetweenItems(t *testing.T) {
	encoded, err := protobuf.AppendItem(nil, &client.TransferRequest{Memo: strings.Repeat("m", 200)})
	require.NoError(t, err)
	for size := 1; size < len(encoded); size++ {
		reader := protobuf.ListReader{Source: bufio.NewReaderSize(bytes.NewReader(encoded[:size]), 16), MaxItemSizeBytes: 1000}
		_, err := reader.ReadItem()
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

// FuzzDecoder requires that the reference implementation accepts every list that the decoder accepts, with the same values.
func FuzzDecoder(f *testing.F) {
	descriptor, random := compileMessages(f).ByName("BulkRequest"), rand.New(rand.NewPCG(3, 4))
	for seedCount := 0; seedCount < 20; {
		var transfer client.TransferRequest
		setRandomValue(random, reflect.ValueOf(&transfer).Elem())
		if encoded, _ := protobuf.AppendItem(nil, &transfer); len(encoded) < 1000 {
			f.Add(encoded)
			seedCount++
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = protobuf.DecodeResponse(data, &client.Results{}) // It must not panic.
		reader := protobuf.ListReader{Source: bufio.NewReaderSize(bytes.NewReader(data), 16), MaxItemSizeBytes: 1 << 20}
		var actual, expected client.BulkRequest
		for {
			var transfer client.TransferRequest
			item, err := reader.ReadItem()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil || protobuf.DecodeRequest(item, &transfer) != nil {
				return
			}
			actual.Transfers = append(actual.Transfers, transfer)
		}
		reference := dynamicpb.NewMessage(descriptor)
		require.NoError(t, proto.Unmarshal(data, reference))
		canonical, err := proto.Marshal(reference)
		require.NoError(t, err)
		require.NoError(t, protobuf.DecodeRequest(canonical, &expected))
		require.Equal(t, expected, actual)
	})
}
