package exchange

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/service/transport"
)

// buildDetachedFrame returns the arguments of WriteDetached for piece 0.
func buildDetachedFrame(piece []byte) (message, ciphertext []byte) {
	key, ciphertext := transport.EncryptPayload(bytes.Clone(piece))
	response := header{kind: kindRawPiece + kindDetachedFlag, key: pieceKey{testContent, 0}, payloadBytes: len(piece)}
	return append(response.appendTo(nil), key[:]...), ciphertext
}

// fetchDetachedFrame requests piece 0 from node, and returns what arrives inside and outside TLS.
func (f *testFleet) fetchDetachedFrame(node *testNode) (message, ciphertext []byte) {
	conn := f.dialWithHello(node, dataProtocol, &exchangepb.Hello{
		Version: protocolVersion, Sender: "downstream", Recipient: node.config.Self.Name, AcceptsDetachedPayloads: true,
	})
	detachedReader := conn.OpenDetachedReader()
	conn.sendFrame(kindRequestInRack, 0, 0, nil)
	message, ciphertext = make([]byte, headerBytes+transport.PayloadKeySize), make([]byte, smallPieceBytes+transport.PayloadOverhead)
	_, err := io.ReadFull(conn.reader, message)
	require.NoError(f.tb, err)
	_, err = io.ReadFull(detachedReader, ciphertext)
	require.NoError(f.tb, err)
	return message, ciphertext
}

func TestStoredPieceIsEncryptedUnderANewKey(t *testing.T) {
	fleet, pieces := newTestFleet(t), generatePieces(1, smallPieceBytes, 0xff)
	keys := map[transport.PayloadKey]bool{}
	for _, name := range []string{"first", "second"} {
		node := fleet.startNode(name)
		node.shareContent(pieces, true)
		message, ciphertext := fleet.fetchDetachedFrame(node)
		require.False(t, bytes.Contains(ciphertext, pieces[0][:16]))
		key, actual := transport.PayloadKey(message[headerBytes:]), make([]byte, smallPieceBytes)
		require.NoError(t, key.DecryptPayload(actual, ciphertext))
		require.Equal(t, pieces[0], actual)
		keys[key] = true
	}
	require.Len(t, keys, 2)
}

func TestDetachedPieceIsForwardedToPeersOfBothVersions(t *testing.T) {
	fleet := newTestFleet(t)
	node, content, upstream := startMockDownload(fleet, false)
	expectedMessage, expectedCiphertext := buildDetachedFrame(content.pieces[0])
	require.NoError(t, upstream.WriteDetached(expectedMessage, expectedCiphertext))
	require.Equal(t, swarm.OutcomeStored, receiveValue(t, node.fetches).Outcome)

	earlierPeer := fleet.dialNode("earlier", node, dataProtocol)
	earlierPeer.sendFrame(kindRequestInRack, 0, 0, nil)
	response, err := readHeader(earlierPeer.reader)
	require.NoError(t, err)
	require.Equal(t, kindRawPiece, response.kind)
	payload := make([]byte, response.payloadBytes)
	_, err = io.ReadFull(earlierPeer.reader, payload)
	require.NoError(t, err)
	require.Equal(t, content.pieces[0], payload)

	message, ciphertext := fleet.fetchDetachedFrame(node)
	require.Equal(t, expectedMessage, message)
	require.Equal(t, expectedCiphertext, ciphertext)
	require.Zero(t, content.readCount.Load())
}

func TestOnlyAnAuthenticCiphertextBlamesThePeer(t *testing.T) {
	for name, expected := range map[string]swarm.Outcome{"wrong piece": swarm.OutcomeCorrupt, "changed in transit": swarm.OutcomeUnreachable} {
		t.Run(name, func(t *testing.T) {
			node, content, conn := startMockDownload(newTestFleet(t), false)
			message, ciphertext := buildDetachedFrame(make([]byte, smallPieceBytes))
			if expected == swarm.OutcomeUnreachable {
				message, ciphertext = buildDetachedFrame(content.pieces[0])
				ciphertext[7] ^= 1
			}
			require.NoError(t, conn.WriteDetached(message, ciphertext))
			require.Equal(t, expected, receiveValue(t, node.fetches).Outcome)
			require.Zero(t, content.writeCount.Load())
		})
	}
}
