package exchange

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/transport"
)

// buildDetachedFrame returns the header and the ciphertext of piece 0.
func buildDetachedFrame(piece []byte) (message, ciphertext []byte) {
	return encryptPiece(header{kind: kindRawPiece, key: pieceKey{testContent, 0}, payloadBytes: len(piece)}, piece)
}

// fetchDetachedFrame requests piece 0 from node, and returns what arrives inside and outside TLS.
func (f *testFleet) fetchDetachedFrame(node *testNode) (message, ciphertext []byte) {
	conn := f.dialNode("downstream", node, dataProtocol)
	conn.sendFrame(kindRequestInRack, 0, 0, nil)
	return conn.receivePayload()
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

func TestCiphertextIsForwardedUnchanged(t *testing.T) {
	fleet := newTestFleet(t)
	node, content, upstream := startMockDownload(fleet, false)
	expectedMessage, expectedCiphertext := buildDetachedFrame(content.pieces[0])
	upstream.sendPayload(0, expectedMessage, expectedCiphertext, len(expectedCiphertext))
	require.Equal(t, swarm.OutcomeStored, receiveValue(t, node.fetches).Outcome)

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
			conn.sendPayload(0, message, ciphertext, len(ciphertext))
			require.Equal(t, expected, receiveValue(t, node.fetches).Outcome)
			require.Zero(t, content.writeCount.Load())
		})
	}
}
