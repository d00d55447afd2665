package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
)

const (
	keyLabel       = "EXPORTER-lindqvist-datagram-1-key"
	sessionIDLabel = "EXPORTER-lindqvist-datagram-1-session"
	keySizeBytes   = 16
	nonceSizeBytes = 12
	// A key protects one generation of 2^generationBits packet numbers: half of the AES-GCM limit of RFC 9001, section 6.6.
	generationBits = 22
)

// Exporter is tls.ConnectionState.ExportKeyingMaterial of a TLS 1.3 connection.
type Exporter func(label string, context []byte, sizeBytes int) ([]byte, error)

// packetKey protects one generation of one direction. As in TLS 1.3, the nonce is the packet number XOR a secret mask.
type packetKey struct {
	aead      cipher.AEAD
	nonceMask [nonceSizeBytes]byte
}

// keySchedule holds the keys of one direction of a session. A packet's number selects its key, so a rotation needs no message.
type keySchedule struct {
	export     Exporter
	direction  byte // 1 for the packets of the TLS client, and 0 for those of the server.
	sessionID  uint64
	generation uint64
	// keys are those of generation-1, generation and generation+1, so a forged packet never causes a derivation.
	keys  [3]*packetKey
	nonce [nonceSizeBytes]byte // A buffer, which avoids an allocation per packet.
}

func newKeySchedule(export Exporter, isFromTLSClient bool) (*keySchedule, error) {
	s := &keySchedule{export: export}
	if isFromTLSClient {
		s.direction = 1
	}
	sessionID, err := export(sessionIDLabel, []byte{s.direction}, 8)
	if err != nil {
		return nil, fmt.Errorf("export the session ID: %w", err)
	}
	s.sessionID = binary.BigEndian.Uint64(sessionID)
	for generation := range uint64(2) {
		if s.keys[generation+1], err = s.deriveKey(generation); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *keySchedule) deriveKey(generation uint64) (*packetKey, error) {
	material, err := s.export(keyLabel, binary.BigEndian.AppendUint64([]byte{s.direction}, generation), keySizeBytes+nonceSizeBytes)
	if err != nil {
		return nil, fmt.Errorf("export the key of generation %d: %w", generation, err)
	}
	block, err := aes.NewCipher(material[:keySizeBytes])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &packetKey{aead: aead, nonceMask: [nonceSizeBytes]byte(material[keySizeBytes:])}, err
}

// advanceGeneration rotates the keys if number, which must be authentic, is in the next generation.
func (s *keySchedule) advanceGeneration(number uint64) error {
	if number>>generationBits <= s.generation {
		return nil
	}
	if number >= maxSequenceNumber {
		return fmt.Errorf("packet number %d reaches the maximum %d", number, uint64(maxSequenceNumber))
	}
	next, err := s.deriveKey(s.generation + 2)
	if err == nil {
		s.generation, s.keys = s.generation+1, [3]*packetKey{s.keys[1], s.keys[2], next}
	}
	return err
}

// selectKey sets s.nonce for number. It returns nil if the generation of number has no key.
func (s *keySchedule) selectKey(number uint64) cipher.AEAD {
	index := number>>generationBits + 1 - s.generation // An older generation wraps around.
	if index >= uint64(len(s.keys)) || s.keys[index] == nil {
		return nil
	}
	s.nonce = s.keys[index].nonceMask
	binary.BigEndian.PutUint64(s.nonce[4:], binary.BigEndian.Uint64(s.nonce[4:])^number)
	return s.keys[index].aead
}

// sealPacket appends the packet with plaintext to buffer. The caller must pass each number at most once, in ascending order.
func (s *keySchedule) sealPacket(buffer []byte, number uint64, plaintext []byte) ([]byte, error) {
	if err := s.advanceGeneration(number); err != nil {
		return buffer, err
	}
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, s.sessionID), number)
	aead := s.selectKey(number)
	return aead.Seal(buffer, s.nonce[:], plaintext, buffer[len(buffer)-packetHeaderSizeBytes:]), nil
}

// openPacket decrypts packet in place. packet has at least packetOverheadBytes.
func (s *keySchedule) openPacket(packet []byte) (plaintext []byte, isAuthentic bool) {
	header, ciphertext := packet[:packetHeaderSizeBytes], packet[packetHeaderSizeBytes:]
	aead := s.selectKey(binary.BigEndian.Uint64(header[8:]))
	if aead == nil {
		return nil, false
	}
	plaintext, err := aead.Open(ciphertext[:0], s.nonce[:], ciphertext, header)
	return plaintext, err == nil
}
